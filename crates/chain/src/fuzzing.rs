//! The private decoders, for `fuzz/`. Each gives the encoding of what it took, or `None`.

use std::path::Path;

use bytes::Bytes;
use kestrel_ledger::{Tip, Wire};

use crate::{
    archive::Archive,
    folders::Folders,
    framing::{decode_list, encode_list},
    history::claim::Kept,
    offsite::pack,
    poll::answers::Answers,
    record::Record,
    wire::{HeadReply, HeadRequest, MAX_HEADERS, Slot, Span, Want},
};

/// A request to any service.
pub fn request(bytes: &[u8]) -> Option<Vec<u8>> {
    let bytes = Bytes::copy_from_slice(bytes);
    let head = HeadRequest::decode(bytes.clone()).map(|request| request.encode());
    head.or(Span::decode(bytes).map(|span| span.encode())).ok().map(Vec::from)
}

/// One of each kind.
pub fn requests() -> Vec<Vec<u8>> {
    let heads = [Want::Feed, Want::Attestation([7; 32])]
        .map(|want| HeadRequest { epoch: 1, after: 70, want }.encode().into());
    [&heads[..], &[Span { top: 9, bottom: 1 }.encode().into()]].concat()
}

/// A reply of any service. Its records, headers and spans stay bytes.
pub fn reply(bytes: &[u8]) -> Option<Vec<u8>> {
    let bytes = Bytes::copy_from_slice(bytes);
    let head = HeadReply::decode(bytes.clone()).map(|reply| reply.encode());
    let poll = Answers::decode(bytes.clone()).map(|answers| answers.encode());
    let kept = Kept::decode(bytes.clone()).map(|kept| kept.encode());
    let list = decode_list(bytes, MAX_HEADERS).map(|list| encode_list(list.iter()));
    head.or(poll).or(kept).or(list).ok().map(Vec::from)
}

/// The replies of a node at this tip.
pub fn replies(tip: &Tip) -> Vec<Vec<u8>> {
    let records = vec![record_of(tip).bytes().clone()];
    let blocks = encode_list(records.iter());
    let (handovers, head) = (tip.handover().into_iter().collect(), Some(tip.certified()));
    let reply = HeadReply { slot: Slot::Granted, handovers, head, signature: None, records };
    let headers = encode_list([tip.block.header().to_bytes()].iter());
    let held = encode_list([Span { top: tip.height(), bottom: 1 }.encode()].iter());
    [reply.encode(), blocks, headers, held].map(Vec::from).into()
}

/// A record, as it is sent and kept.
pub fn record(bytes: &[u8]) -> Option<Vec<u8>> {
    let record = Record::decode(Bytes::copy_from_slice(bytes)).ok()?;
    Some(Record::new(record.block, record.certificate).bytes().to_vec())
}

/// An archive's object, with those of its records that decode and are in their places.
pub fn object(bytes: &[u8]) -> Option<Vec<u8>> {
    let object = Bytes::copy_from_slice(bytes);
    let record = |place| {
        let record = Record::decode(pack::record_in(&object, place)?).ok()?;
        (record.height() % pack::HEIGHTS == place).then_some(record)
    };
    let records = Vec::from_iter((0..pack::HEIGHTS).filter_map(record));
    (!records.is_empty()).then(|| pack::encode(records.iter()).into())
}

/// One with the tip alone.
pub fn object_of(tip: &Tip) -> Vec<Vec<u8>> {
    vec![pack::encode([record_of(tip)].iter()).into()]
}

/// The tip's record, with and without its certificate.
pub fn records(tip: &Tip) -> Vec<Vec<u8>> {
    [record_of(tip), Record::new(tip.block.clone(), None)].map(|it| it.bytes().to_vec()).into()
}

/// Makes an archive of these tips.
pub fn write_archive(folder: &Path, tips: &[Tip]) -> std::io::Result<()> {
    let archive = Archive::open(Folders::at(folder)?.archive)?;
    archive.save_handovers(&tips.iter().filter_map(Tip::handover).collect::<Vec<_>>())?;
    archive.put(&tips.iter().map(record_of).collect::<Vec<_>>())?.sync()
}

/// The encodings of all that an archive yields: its handovers, and its records and headers at `heights`.
pub fn read_archive(folder: &Path, heights: &[u64]) -> std::io::Result<Vec<Vec<u8>>> {
    let archive = Archive::open(Folders::at(folder)?.archive)?;
    let mut found: Vec<_> = archive.handovers().iter().map(Wire::to_bytes).collect();
    for &height in heights {
        let shelves = [&archive.blocks, &archive.headers];
        found.extend(shelves.iter().filter_map(|it| it.get(height).found()).map(Vec::from));
    }
    Ok(found)
}

fn record_of(tip: &Tip) -> Record {
    Record::new(tip.block.clone(), Some(tip.certificate.clone()))
}
