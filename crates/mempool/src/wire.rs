//! The calls between mempools: transfers for a leader's turn with their acknowledgement, and transfers
//! for a peer to pass on.

use std::time::Duration;

use bytes::Bytes;
use commonware_codec::{Decode, Encode, FixedSize};
use kestrel_ledger::{Change, Header, MAX_CHANGES, Transfer, Unit};
use kestrel_net::ServiceId;

use crate::{
    Round,
    params::{CARRIED_BATCH, DETOUR_BATCH, MAX_BATCH},
    pool::Credit,
    route::{Ack, TurnStatus},
};

/// A batch ends with the unit that fills it.
const MOST_SENT: usize = MAX_BATCH + Unit::LONGEST - 1;
const MOST_HANDED: usize = DETOUR_BATCH + Unit::LONGEST - 1;
const MOST_CARRIED: usize = CARRIED_BATCH + Unit::LONGEST - 1;
/// A header can hold as many changes as a call, so its bound covers those and the numbers.
const MAX_CALL_SIZE: usize = Header::MAX_SIZE + MOST_SENT * Transfer::SIZE;
const ACK_SIZE: usize = u8::SIZE + 2 * u16::SIZE + 2 * u32::SIZE;

pub(crate) const SERVICE: ServiceId =
    ServiceId::new("mempool").max_request(MAX_CALL_SIZE).max_reply(ACK_SIZE).cost_us(100);

/// It costs an account and a signature for each transfer.
pub(crate) const ADOPT: ServiceId = ServiceId::new("adopt")
    .max_request(Header::MAX_SIZE + MOST_HANDED * Transfer::SIZE)
    .max_reply(0)
    .cost_us(20 * DETOUR_BATCH as u32);

/// The same for an upstream peer, which says how many it has taken. Its room and its allowance for waste bound the work.
pub(crate) const CARRY: ServiceId = ServiceId::new("carry")
    .max_request(Header::MAX_SIZE + MOST_CARRIED * Transfer::SIZE)
    .max_reply(u16::SIZE)
    .cost_us(20 * DETOUR_BATCH as u32);

/// What a node asks a peer to pass on to the leaders. Nothing in it is checked yet.
pub(crate) struct HandedOver {
    pub changes: Vec<Change>,
    pub transfers: Vec<Transfer>,
}

impl HandedOver {
    pub fn encode(self) -> Bytes {
        (self.changes, self.transfers).encode()
    }

    pub fn decode(bytes: Bytes, service: ServiceId) -> Option<Self> {
        let most = if service == CARRY { MOST_CARRIED } else { MOST_HANDED };
        let limits = (((..=MAX_CHANGES).into(), ()), ((..=most).into(), ()));
        let (changes, transfers) = Decode::decode_cfg(bytes, &limits).ok()?;
        Some(Self { changes, transfers })
    }
}

/// What a node sends a leader for its turn. Nothing in it is checked yet.
pub(crate) struct Forwarded {
    pub round: Round,
    /// How many transfers it says are in its outbox.
    pub backlog: usize,
    pub changes: Vec<Change>,
    pub transfers: Vec<Transfer>,
}

impl Forwarded {
    pub fn encode(self) -> Bytes {
        let backlog = u32::try_from(self.backlog).unwrap_or(u32::MAX);
        (self.round.epoch, self.round.view, backlog, self.changes, self.transfers).encode()
    }

    pub fn decode(bytes: Bytes) -> Option<Self> {
        let limits = ((), (), (), ((..=MAX_CHANGES).into(), ()), ((..=MOST_SENT).into(), ()));
        let (epoch, view, backlog, changes, transfers): (_, _, u32, _, _) =
            Decode::decode_cfg(bytes, &limits).ok()?;
        Some(Self { round: Round { epoch, view }, backlog: backlog as usize, changes, transfers })
    }
}

impl Ack {
    const STATUSES: [TurnStatus; 3] = [TurnStatus::Coming, TurnStatus::Over, TurnStatus::Absent];

    pub fn encode(self) -> Bytes {
        let (share, used) = (self.credit.share as u32, self.credit.used as u32);
        let pause = self.pause.as_millis() as u16;
        (self.status as u8, self.taken as u16, share, used, pause).encode()
    }

    pub fn decode(bytes: Bytes) -> Option<Self> {
        let (status, taken, share, used, pause) =
            <(u8, u16, u32, u32, u16)>::decode_cfg(bytes, &((), (), (), (), ())).ok()?;
        Some(Self {
            status: *Self::STATUSES.get(usize::from(status))?,
            taken: taken.into(),
            credit: Credit { share: share as usize, used: used as usize },
            pause: Duration::from_millis(pause.into()),
        })
    }
}
