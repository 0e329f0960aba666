//! Tasks that put what the nodes say into the record. They judge nothing, and outlast any fault:
//! a node that does not answer is simply asked again.

mod blocks;
mod queries;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kestrel_client::Event;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

pub use self::queries::audit;
use crate::{lab::Lab, record::Entry, scenario::Node};

/// No node can vote this soon after its API opens, so a start loses no vote.
const REDIAL: Duration = Duration::from_millis(20);

/// Listens until the runtime ends. Probes until the returned set is dropped.
pub fn start(lab: &Arc<Lab>) -> JoinSet<()> {
    let mut probes = JoinSet::new();
    for node in 0..lab.nodes.len() {
        tokio::spawn(listen(lab.clone(), node));
        tokio::spawn(poll_status(lab.clone(), node));
        probes.spawn(queries::probe(lab.clone(), node));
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
    loop {
        let dialled = lab.now();
        let Ok(mut events) = watched.client.events().await else {
            *watched.last_down.lock() = dialled;
            sleep(REDIAL).await;
            continue;
        };
        announce(true);
        while let Ok(Some(mut event)) = events.next().await {
            match &mut event {
                Event::Final { height, .. } => lab.reached(node, *height),
                Event::Vote { signature, .. } if !lab.scenario.watch.signatures => {
                    signature.clear()
                }
                _ => {}
            }
            lab.recorder.note(Entry::Event { node, event });
        }
        *watched.last_down.lock() = lab.now();
        announce(false);
    }
}

async fn poll_status(lab: Arc<Lab>, node: Node) {
    let watched = &lab.nodes[node];
    let mut measured = watched.measured.subscribe();
    loop {
        if watched.up.load(Relaxed)
            && let Ok(status) = watched.client.status().await
        {
            lab.reached(node, status.height.unwrap_or(0));
            lab.recorder.note(Entry::Status { node, status: Box::new(status) });
        }
        let slower = if *measured.borrow_and_update() { 1 } else { 5 };
        let pause = Duration::from_millis(lab.scenario.watch.status_ms * slower);
        let _ = timeout(pause, measured.changed()).await;
    }
}
