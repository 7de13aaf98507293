//! What the kernel holds of regular files. The methods in [`size`](super::size) and [`pages`](super::pages) keep it true.

use std::sync::Arc;
use std::time::Duration;

use client::Client;
use fuser::INodeNo;

use crate::caller::last_request::Trails;
use crate::kernel::append::turns::Turns;
use crate::kernel::connection::Connection;
use crate::kernel::inodes::Inodes;
use crate::kernel::open_files::OpenFiles;
use crate::kernel::pages::mappings::Mappings;
use crate::kernel::size::raises::Raises;

pub(crate) struct Files {
    pub client: Client,
    pub connection: Arc<Connection>,
    pub opens: OpenFiles,
    pub inodes: Inodes,
    pub raises: Raises,
    pub turns: Turns,
    pub mappings: Mappings,
    pub trails: Arc<Trails>,
}

impl Files {
    pub(crate) fn new(client: Client, connection: Arc<Connection>, mappings: Mappings) -> Self {
        let (opens, inodes, raises, turns, trails) = Default::default();
        Self { client, connection, opens, inodes, raises, turns, mappings, trails }
    }

    /// How long a call may wait for the cluster.
    pub(crate) fn deadline(&self) -> Duration {
        self.client.servers().options().deadline
    }

    /// Whether a program may be able to store to the node's pages.
    pub(crate) fn may_be_stored_to(&self, node: INodeNo) -> bool {
        self.connection.has_shared_maps.get() == Some(&true) && self.opens.has_read_write(node)
    }

    /// Whether a mapping on this node may hold data that only the kernel knows of. The file then counts as dense.
    pub(crate) fn may_have_dirty_pages(&self, node: INodeNo) -> bool {
        self.mappings.has(node) && self.may_be_stored_to(node)
    }
}
