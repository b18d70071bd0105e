//! The table of routes. There is no way to add one without saying who may use it.

use std::sync::Arc;

use axum::Router;
use axum::handler::Handler;
use axum::http::{Method, StatusCode};
use axum::middleware::from_fn_with_state;
use axum::routing::{MethodRouter, get, post};

use crate::guard::{self, Admission, Guard};
use crate::{Bridge, Failure};

/// Something that a console serves.
#[derive(Clone, Debug)]
pub struct Route {
    /// `GET`, which never changes anything, or `POST`.
    pub method: Method,
    /// Where.
    pub path: &'static str,
    /// Who may use it.
    pub access: Access,
}

/// Who may use a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Anybody who reaches the port.
    Public,
    /// Users with the right to read anything, and on an open cluster anybody. The route shows nothing but what they may read.
    ReadSome,
    /// Users with the right to read everything, and on an open cluster anybody.
    Read,
    /// Users with the right to administer, and on an open cluster whoever knows its `id`. Each use is logged.
    Administer,
}

#[derive(Default)]
pub(crate) struct Routes(Vec<(Route, MethodRouter<Bridge>)>);

impl Routes {
    /// A `GET` that needs no login.
    pub fn public<T: 'static>(self, path: &'static str, handler: impl Handler<T, Bridge>) -> Routes {
        self.with(Route { method: Method::GET, path, access: Access::Public }, get(handler))
    }

    /// A `GET` for readers.
    pub fn read<T: 'static>(self, path: &'static str, handler: impl Handler<T, Bridge>) -> Routes {
        self.with(Route { method: Method::GET, path, access: Access::Read }, get(handler))
    }

    /// A `POST` for readers, which changes nothing.
    pub fn query<T: 'static>(self, path: &'static str, handler: impl Handler<T, Bridge>) -> Routes {
        self.with(Route { method: Method::POST, path, access: Access::Read }, post(handler))
    }

    /// A `GET` of a file that says nothing of the cluster.
    pub fn page<T: 'static>(self, path: &'static str, handler: impl Handler<T, Bridge>) -> Routes {
        self.with(Route { method: Method::GET, path, access: Access::ReadSome }, get(handler))
    }

    /// A `POST` that changes nothing, and is answered with the user's own rights.
    pub fn query_as_user<T: 'static>(self, path: &'static str, handler: impl Handler<T, Bridge>) -> Routes {
        self.with(Route { method: Method::POST, path, access: Access::ReadSome }, post(handler))
    }

    /// A `POST` for administrators.
    pub fn change<T: 'static>(self, path: &'static str, handler: impl Handler<T, Bridge>) -> Routes {
        self.with(Route { method: Method::POST, path, access: Access::Administer }, post(handler))
    }

    fn with(mut self, route: Route, handler: MethodRouter<Bridge>) -> Routes {
        self.0.push((route, handler));
        self
    }

    pub fn list(self) -> Vec<Route> {
        self.0.into_iter().map(|(route, _)| route).collect()
    }

    pub fn into_router(self, guard: Arc<Guard>, bridge: Bridge) -> Router {
        let add = |router: Router, (route, handler): (Route, MethodRouter<Bridge>)| {
            let admit = from_fn_with_state(Admission::new(guard.clone(), route.access), guard::admit);
            router.route(route.path, handler.route_layer(admit).with_state(bridge.for_route(route.access)))
        };
        (self.0.into_iter().fold(Router::new(), add))
            .fallback(async || Failure::new(StatusCode::NOT_FOUND, "there is no such page"))
            .method_not_allowed_fallback(async || {
                Failure::new(StatusCode::METHOD_NOT_ALLOWED, "pages are read with GET, and changes are made with POST")
            })
            .layer(from_fn_with_state(guard, guard::screen))
    }
}
