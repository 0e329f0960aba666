//! Reads each node's stream of payments, and resumes it as a caller would.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::time::sleep;

use crate::{lab::Lab, record::Entry, scenario::Node};

const PAUSE: Duration = Duration::from_millis(500);

pub async fn follow(lab: Arc<Lab>, node: Node) {
    let numbers = 0..lab.scenario.watch.payments;
    let addresses: Vec<_> = numbers.map(|number| lab.accounts.population.address(number)).collect();
    let (watched, mut from) = (&lab.nodes[node], 1);
    while !addresses.is_empty() {
        sleep(PAUSE).await;
        if !watched.up.load(Relaxed) {
            continue;
        }
        let (opened, stream) = match watched.client.payments(&addresses, from).await {
            Ok(stream) => (Ok(()), Some(stream)),
            Err(error) => (Err(error), None),
        };
        lab.recorder.note(Entry::PaymentsAsked { node, from, reply: opened.into() });
        let Some(mut stream) = stream else { continue };
        while let Some(event) = stream.next().await.transpose() {
            let next = event.as_ref().map(|block| block.height + 1).ok();
            lab.recorder.note(Entry::Payments { node, reply: event.into() });
            let Some(next) = next else { break };
            from = next;
        }
    }
}
