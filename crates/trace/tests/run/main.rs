//! Runs made up record by record, written to real folders and read back.

mod damage;
mod fixture;
mod promises;
mod reading;
mod writing;
