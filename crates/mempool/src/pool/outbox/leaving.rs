//! How entries leave the outbox. Any number leave together at a cost in proportion to that number, and
//! to one pass over each of their senders' lists.

use kestrel_ledger::{Address, Deadline, TransferId};

use super::{Entry, History, Outbox, steps};
use crate::Dropped;

impl Outbox {
    /// Gives up the bundles that no later block will hold.
    pub fn drop_lapsed(&mut self, history: &History) {
        let has_lapsed =
            |id: &TransferId| history.is_past(Deadline::of(self.entries[id].records()));
        let lists = self.deadlines.iter();
        let lapsed = lists.flat_map(|list| list.iter().map(|(_, id)| *id).take_while(has_lapsed));
        for (sender, seams) in self.discard_all(lapsed.collect(), Dropped::PastDeadline) {
            // Later nonces may now have a gap, and a rival may have waited behind one.
            self.line_up_across(&sender, &seams);
            self.wake_first_of(&sender);
        }
    }

    pub(super) fn discard(&mut self, id: TransferId, why: Dropped) {
        self.remove(&id);
        self.dropped.insert(id, why);
    }

    /// Returns their senders, each with its *seams*: the places in its list that now follow what has left.
    pub(super) fn discard_all(
        &mut self,
        ids: Vec<TransferId>,
        why: Dropped,
    ) -> Vec<(Address, Vec<usize>)> {
        let found = |id| (self.entries[&id].transfer.from, self.place_of(&id), id);
        let mut leaving = Vec::from_iter(ids.into_iter().map(found));
        leaving.sort_unstable();
        leaving.dedup();
        let discard = |own: &[(Address, usize, TransferId)]| {
            for (.., id) in own {
                self.take_entry(id);
                self.dropped.insert(*id, why);
            }
            let (sender, places) = (own[0].0, Vec::from_iter(own.iter().map(|it| it.1)));
            self.close_up(&sender, &places);
            (sender, seams(&places).collect())
        };
        leaving.chunk_by(|a, b| a.0 == b.0).map(discard).collect()
    }

    pub(super) fn remove(&mut self, id: &TransferId) -> Entry {
        let place = self.place_of(id);
        let entry = self.take_entry(id);
        self.close_up(&entry.transfer.from, &[place]);
        entry
    }

    /// Takes an entry out of everything but its sender's list.
    fn take_entry(&mut self, id: &TransferId) -> Entry {
        self.unlist(id);
        let entry = *self.entries.remove(id).expect("the indexes agree");
        self.size -= entry.size();
        entry.recipients().for_each(|to| _ = self.absent.remove(&(to, *id)));
        entry.deadlines().for_each(|(kind, at)| _ = self.deadlines[kind].remove(&(at, *id)));
        entry
    }

    /// Takes these ascending places out of a sender's list.
    fn close_up(&mut self, address: &Address, places: &[usize]) {
        let sender = self.senders.get_mut(address).expect("every entry has a sender");
        let list = &mut sender.by_nonce;
        if let [only] = *places {
            steps::take(only.min(list.len() - only));
            list.remove(only);
        } else {
            steps::take(list.len());
            let (mut all, mut leaving) = (0.., places.iter().copied().peekable());
            list.retain(|_| all.next().and_then(|place| leaving.next_if_eq(&place)).is_none());
        }
        sender.in_line -= places.partition_point(|place| *place < sender.in_line);
        for at in seams(places).take_while(|at| *at < list.len()) {
            let (nonce, heir) = list[at];
            let is_behind = at > 0 && list[at - 1].0 == nonce;
            self.entries.entry(heir).and_modify(|it| it.is_behind_a_rival = is_behind);
        }
        if list.is_empty() {
            self.senders.remove(address);
            self.passed.remove(address);
        }
    }
}

/// For each of these ascending places, where what followed it stands once they all have left.
fn seams(places: &[usize]) -> impl Iterator<Item = usize> {
    places.iter().enumerate().map(|(before, place)| place - before)
}
