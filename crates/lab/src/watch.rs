//! Tasks that put what the nodes say into the record. They judge nothing, and outlast any fault:
//! a node that does not answer is simply asked again.

mod blocks;
mod payments;
mod queries;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kestrel_client::{Error, Event, Events};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

pub use self::{blocks::reread, queries::audit};
use crate::{lab::Lab, record::Entry, scenario::Node};

/// No node can vote this soon after its API opens, so a start loses no vote.
const REDIAL: Duration = Duration::from_millis(20);
/// Spaces the dials to nodes that are not expected yet, of which there may be hundreds.
const REDIAL_PER_NODE: Duration = Duration::from_micros(250);

/// Listens until the runtime ends. Probes until the returned set is dropped.
pub fn start(lab: &Arc<Lab>) -> JoinSet<()> {
    let mut probes = JoinSet::new();
    for node in 0..lab.nodes.len() {
        tokio::spawn(listen(lab.clone(), node));
        probes.spawn(queries::probe(lab.clone(), node));
        probes.spawn(queries::ask_in_bulk(lab.clone(), node));
        probes.spawn(queries::ask_fates(lab.clone(), node));
        probes.spawn(payments::follow(lab.clone(), node));
    }
    tokio::spawn(blocks::fetch(lab.clone()));
    probes
}

async fn listen(lab: Arc<Lab>, node: Node) {
    let watched = &lab.nodes[node];
    let announce = |open| {
        watched.up.store(open, Relaxed);
        lab.recorder.note(Entry::Stream { node, open });
    };
    let unhurried = REDIAL.max(REDIAL_PER_NODE * lab.nodes.len() as u32);
    loop {
        let dialled = lab.now();
        let Ok(events) = watched.client.events().await else {
            *watched.last_down.lock() = dialled;
            let expected = *watched.measured.borrow();
            sleep(if expected { REDIAL } else { unhurried }).await;
            continue;
        };
        announce(true);
        tokio::select! {
            biased;
            () = read_events(&lab, node, events) => {}
            () = poll_status(&lab, node) => {}
        }
        *watched.last_down.lock() = lab.now();
        announce(false);
    }
}

async fn read_events(lab: &Lab, node: Node, mut events: Events) {
    while let Ok(Some(mut event)) = events.next().await {
        match &mut event {
            Event::Final { height, .. } => lab.reached(node, *height),
            Event::Vote { signature, proposal, .. } if !lab.scenario.watch.signatures => {
                signature.clear();
                proposal.clear();
            }
            _ => {}
        }
        lab.recorder.note(Entry::Event { node, event });
    }
}

/// Ends when the process is gone. A machine that loses power closes no connection, so the event
/// stream alone would stay silent for good.
async fn poll_status(lab: &Lab, node: Node) {
    let watched = &lab.nodes[node];
    let mut measured = watched.measured.subscribe();
    let mut started = None;
    loop {
        match watched.client.status().await {
            Ok(status) if *started.get_or_insert(status.started_ms) != status.started_ms => return,
            Ok(status) => {
                lab.reached(node, status.height.unwrap_or(0));
                lab.recorder.note(Entry::Status { node, status: Box::new(status) });
            }
            Err(Error::Transport(error)) if error.is_connect() && !error.is_timeout() => return,
            Err(_) => {}
        }
        let slower = if *measured.borrow_and_update() { 1 } else { 5 };
        let pause = Duration::from_millis(lab.scenario.watch.status_ms * slower);
        let _ = timeout(pause, measured.changed()).await;
    }
}
