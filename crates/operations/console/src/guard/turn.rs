//! Keeps one user's dear questions from taking all of a route's places.

use std::sync::Mutex;

use axum::http::StatusCode;

use super::{MOST_OF_A_ROUTE, User};
use crate::Failure;

const MOST_OF_A_USER: usize = MOST_OF_A_ROUTE / 2;

/// One of a user's places among the queries and look-ups under way, until it is dropped.
pub(crate) struct Turn(User);

static RUNNING: Mutex<Vec<User>> = Mutex::new(Vec::new());

impl Turn {
    pub fn take(user: User) -> Result<Turn, Failure> {
        let mut running = RUNNING.lock().expect("nothing panics under this lock");
        if running.iter().filter(|other| **other == user).count() >= MOST_OF_A_USER {
            return Err(Failure::new(StatusCode::TOO_MANY_REQUESTS, "you are running too many queries: try again"));
        }
        running.push(user.clone());
        Ok(Turn(user))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut running = RUNNING.lock().expect("nothing panics under this lock");
        running.extract_if(.., |user| *user == self.0).next();
    }
}
