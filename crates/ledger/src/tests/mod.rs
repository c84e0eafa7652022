mod folds;
mod journal;
