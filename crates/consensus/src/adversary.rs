//! A Byzantine validator, for testing the others. Only builds with the feature `adversary` have it.
//!
//! The honest code runs unchanged inside it. [`spawn`] puts the adversary in two places: between
//! that code and the mesh, where it drops, delays, alters and adds messages, and between consensus
//! and the application, where it chooses timestamps, slices and roots, and makes second blocks. It holds the vote key,
//! so it signs whatever it likes without the guard.
//!
//! A [`Plan`] says what it does in each view. What it really did is counted there, and logged as
//! `misbehaved` once for each behaviour and view.

mod collusion;
mod leader;
mod messages;
mod plan;
mod scene;
mod slices;

use std::sync::Arc;

use kestrel_ledger::{Genesis, NodeKey, Tip};
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::plan::{Behaviour, Plan};
use self::scene::{Adversary, Tamper};
use crate::{
    application::Application,
    config::Config,
    engine::handle::{Handle, spawn_with},
    error::Error,
    progress::Progress,
    transport::{divert::Diversion, mesh::Mesh},
};

/// As [`crate::spawn`], for a validator that follows `plan`. Without one it is honest.
pub fn spawn(
    plan: Option<Plan>,
    config: Config,
    key: NodeKey,
    genesis: Genesis,
    tip: watch::Receiver<Option<Tip>>,
    application: impl Application,
) -> Result<Handle, Error> {
    let own = (config.clone(), key.clone(), genesis.clone());
    let intercept = move |mesh, host, progress: &_| match &plan {
        Some(plan) => take_over(plan.clone(), &own.0, &own.1, &own.2, progress, mesh, host),
        None => (mesh, host),
    };
    spawn_with(config, key, genesis, tip, application, Arc::new(intercept))
}

fn take_over(
    plan: Plan,
    config: &Config,
    key: &NodeKey,
    genesis: &Genesis,
    progress: &Arc<Progress>,
    mut mesh: Mesh,
    host: Arc<dyn Application>,
) -> (Mesh, Arc<dyn Application>) {
    let adversary = Arc::new(Adversary {
        plan,
        key: key.clone(),
        genesis: genesis.clone(),
        progress: progress.clone(),
        block_time: config.block_time,
        inquiries: mesh.inquiries.0.clone(),
        votes: mesh.votes.0.clone(),
        keepalives: mesh.keepalives.clone(),
        turn: Mutex::default(),
        twins: Mutex::default(),
    });
    let channels: [(_, Tamper); 6] = [
        (&mut mesh.votes.0, messages::vote),
        (&mut mesh.certificates.0, messages::certificate),
        (&mut mesh.certificate_requests.0, messages::repair),
        (&mut mesh.pieces.0, messages::piece),
        (&mut mesh.block_requests.0, messages::repair),
        (&mut mesh.inquiries.0, messages::inquiry),
    ];
    for (outlet, tamper) in channels {
        let (adversary, direct) = (adversary.clone(), outlet.clone());
        let take = move |to, bytes| adversary.send(&direct, tamper, to, bytes);
        outlet.divert(Diversion { connected: mesh.connected.clone(), take: Arc::new(take) });
    }
    (mesh, Arc::new(leader::Leader { adversary, host }))
}
