//! Who may do what: users, their rights, and how they prove who they are.

mod rights;
pub mod scram;
mod users;

pub use rights::{Right, Rights};
pub use users::{Caller, Login, USERS_FILE, Users, UsersFile, new_password};
