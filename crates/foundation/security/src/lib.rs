//! Who may do what: certificates, users, their rights, and how they prove who they are.

mod authority;
mod rights;
pub mod scram;
mod users;
mod visitor;

pub use authority::{Authority, SharedNames};
pub use rights::{Grant, Right, Rights};
pub use users::{Caller, Login, USERS_FILE, Users, UsersFile, new_password};
pub use visitor::Visitor;
