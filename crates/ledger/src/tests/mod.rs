mod folds;
mod format;
mod journal;
