//! The dispatcher of the elected keeper, behind its routes.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Json, Router};
use tidelock_dispatch::{Answer, Call, Office, Overview, Standing};
use tidelock_ledger::Hash;
use tidelock_store::{OrderId, Terms};

use super::{CALL, OVERVIEW, STANDING};
use crate::Role;
use crate::keeper::{Duty, MakeDuty, Standby, Term};

const CLIENTS: [Role; 4] = [Role::Owner, Role::Worker, Role::Reader, Role::Keeper];

type Reply<T> = Result<Json<T>, (StatusCode, String)>;

/// The fleet's dispatcher.
pub fn duty() -> MakeDuty {
    Standby::idle(begin)
}

fn begin(term: Term) -> Duty {
    let office = Office::new(term.ledger);
    let routes = Router::new().route(CALL, post(call)).route(STANDING, post(standing));
    let routes = routes.route(OVERVIEW, post(overview)).with_state(office.clone());
    Duty { routes, task: Box::pin(async move { match office.run().await {} }) }
}

async fn call(
    State(office): State<Arc<Office>>,
    Extension(role): Extension<Role>,
    Json(call): Json<Call>,
) -> Reply<Answer> {
    require(role, &[Role::Worker, Role::Owner])?;
    office.call(call).await.map(Json).map_err(try_again)
}

async fn standing(
    State(office): State<Arc<Office>>,
    Extension(role): Extension<Role>,
    Json((sweep, order, terms)): Json<(Hash, OrderId, Terms)>,
) -> Reply<Standing> {
    require(role, &[Role::Owner])?;
    Ok(Json(office.standing(sweep, order, &terms)))
}

async fn overview(
    State(office): State<Arc<Office>>,
    Extension(role): Extension<Role>,
) -> Reply<Overview> {
    require(role, &CLIENTS)?;
    Ok(Json(office.overview()))
}

fn try_again(error: impl ToString) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, error.to_string())
}

fn require(role: Role, allowed: &[Role]) -> Result<(), (StatusCode, String)> {
    let refusal = || (StatusCode::FORBIDDEN, format!("the role {role} may not ask that"));
    if allowed.contains(&role) { Ok(()) } else { Err(refusal()) }
}
