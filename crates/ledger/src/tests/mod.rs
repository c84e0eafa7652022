mod folds;
mod follower;
mod format;
mod journal;
