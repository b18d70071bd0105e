use weir_runtime::Sampler;

use crate::checkpoint::{self, Manifest};
use crate::link;
use crate::protocol::{Hello, Notice, Order, PeerMessage};
use crate::report::Inspection;
use crate::stored::Origin;

/// Names all that the engine stores or sends, beside the job's own types.
pub fn show_formats(sampler: &mut impl Sampler) {
    sampler.packed::<Manifest>(&format!("manifest of a checkpoint {}", checkpoint::FORMAT.version));
    let link = link::TAG.escape_ascii();
    sampler.packed::<Hello>(&format!("hello to a worker {link}"));
    sampler.packed::<Order>(&format!("order to a worker {link}"));
    sampler.packed::<Notice>(&format!("notice from a worker {link}"));
    sampler.packed::<PeerMessage>(&format!("message between workers {link}"));
    sampler.service::<Inspection>("a coordinator");
    sampler.tagged::<Origin>("origin of an exported savepoint");
}
