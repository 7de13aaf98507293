//! Sets and clears the immutable flag. The checks of permission enforce it, and so does `writers::begin`.

use protocol::namespace::{InodeFlags, Kind, Refusal, SetImmutable};

use super::schema::Node;
use super::{Edit, Stop, require, writers};

pub fn set(edit: &mut Edit, SetImmutable { id, is_immutable, token }: SetImmutable) -> Result<(), Stop> {
    let mut node = Node::load(edit.tables, id)?;
    // Programs that copy flags set them even if there are none.
    if node.attributes.is_immutable() == is_immutable {
        return Ok(());
    }
    require(edit.caller.is_root(), Refusal::NotPermitted)?;
    require(node.attributes.links > 0, Refusal::NotFound)?;
    match node.attributes.kind {
        Kind::File if is_immutable => writers::check_excluded(edit.tables, id, token)?,
        Kind::File | Kind::Directory => {}
        _ => return Err(Refusal::Invalid.into()),
    }
    node.attributes.flags.set(InodeFlags::IMMUTABLE, is_immutable);
    node.save_changed(edit);
    Ok(())
}
