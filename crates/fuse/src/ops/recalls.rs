//! Passes the service's recalls on to the kernel.

use client::namespace::{Recall, Subject};
use protocol::users;

use crate::nodes::node_of;
use crate::volume::Volume;

impl Volume {
    pub(crate) async fn act_on(&self, recall: Recall) {
        match recall.subject {
            Subject::Place(directory) => self.moves.follow_recall(directory, recall).await,
            Subject::Unwritten(file) => {
                self.client.set_written_elsewhere(file, true);
                let user = self.files.opens.any_of(node_of(file), None).map_or(users::ROOT, |open| open.user);
                self.files.mirror_writer(user, node_of(file)).await
            }
        }
    }
}
