//! Carries each validator's [window](crate::pacing::flow_control) to the coming leaders.
//!
//! A message is one number, and the connection says whose it is. Losing one is harmless, since a
//! leader is told three times.

use std::sync::Arc;

use commonware_codec::{DecodeExt, Encode};
use commonware_p2p::{Recipients, Sender};
use parking_lot::Mutex;

use crate::{
    error::Error,
    pacing::flow_control::{FlowControl, LEADERS_TOLD},
    progress::Progress,
    transport::{
        channel::{Inlet, Outlet},
        routes::Routes,
    },
};

pub(crate) struct Windows {
    pub flow: Mutex<FlowControl>,
    pub outlet: Outlet,
    pub routes: Arc<Routes>,
    pub progress: Arc<Progress>,
}

impl Windows {
    /// Tells the next leaders of this validator's window. Call it once a view.
    pub fn advertise(&self) {
        let Some((roster, now)) = self.progress.current() else { return };
        let leaders = self.routes.turns_after(&roster, now).take(LEADERS_TOLD);
        let others = leaders.filter(|turn| Some(turn.leader) != roster.me());
        let to = others.map(|turn| roster.voters()[turn.leader].clone()).collect();
        let window = u32::try_from(self.flow.lock().window()).unwrap_or(u32::MAX);
        self.outlet.clone().send(Recipients::Some(to), window.encode(), true);
    }

    /// Takes the others' windows.
    pub async fn listen(&self, inlet: Inlet) -> Error {
        let take = |peer, bytes| {
            if let Ok(window) = u32::decode(bytes) {
                self.flow.lock().heard(peer, window as usize);
            }
        };
        inlet.serve(take).await
    }
}
