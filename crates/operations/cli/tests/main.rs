//! The tests of this crate, as one program, because each program takes long to compile and link.

mod billing;
mod chaos;
mod clients;
mod command;
mod commands;
mod compiled;
mod import;
mod jars;
mod kafka;
mod kafka_losses;
mod log;
mod measure;
mod meeting;
mod operate;
mod outside;
mod power_cut;
mod released;
mod s3;
mod sql;
mod sql_jobs;
mod topic_identity;
mod tutorial;
mod upgrade_chains;
