//! The proposals and votes of each view, also of one whose block never became final.

use std::collections::{BTreeMap, HashMap};

use kestrel_client::{Event, Step};

use crate::{record::Time, scenario::Node};

/// What the nodes' events have said, by epoch and view.
#[derive(Default)]
pub struct Sightings(pub BTreeMap<(u64, u64), Sighted>);

#[derive(Default)]
pub struct Sighted {
    /// When, by whom, and at which height.
    pub proposed: Option<(Time, Node, u64)>,
    /// Each node's first vote of each kind.
    pub votes: HashMap<Step, HashMap<Node, Time>>,
}

impl Sightings {
    pub fn see(&mut self, t: Time, node: Node, event: &Event) {
        match *event {
            // Only its leader knows a block's height this early.
            Event::Proposal { epoch, view, height: Some(height), .. } => {
                self.0.entry((epoch, view)).or_default().proposed.get_or_insert((t, node, height));
            }
            Event::Vote { step, epoch, view, .. } => {
                let votes = self.0.entry((epoch, view)).or_default().votes.entry(step);
                votes.or_default().entry(node).or_insert(t);
            }
            _ => {}
        }
    }
}
