//! What must hold of any blocks that are recoded together. The fuzz targets check the same.

use std::sync::Arc;

use bytes::Bytes;
use weir_columns::Malformed;
use weir_columns::recoded::{Decoder, Dictionary, Effort, Lists, MOST_BYTES, MOST_NUMBERS, Part, Recoder, put_numbers};

/// Recodes `blocks` with the dictionary of `parts`, which gains one. Gives the bytes, and those of the new part.
pub fn check(blocks: &[Bytes], parts: &mut Vec<Arc<Part>>, dictionary_bytes: usize) -> (Vec<u8>, Vec<u8>) {
    let (mut recoder, mut recoded) = (Recoder::default(), Vec::new());
    let mut dictionary = Dictionary::new(parts, dictionary_bytes).unwrap();
    let taken = Vec::from_iter(blocks.iter().filter(|block| recoder.add(block).unwrap()).map(|it| it.to_vec()));
    let needs_dictionary = recoder.finish(&mut dictionary, &mut recoded).unwrap();
    let part = dictionary.write_part(parts);
    parts.extend(part.iter().map(|bytes| Arc::new(Part::read(bytes).unwrap())));
    assert!(parts.iter().map(|part| part.memory_bytes()).sum::<usize>() <= dictionary_bytes);
    let decoded = decode(&recoded, if needs_dictionary { parts } else { &[] }, taken.len());
    assert!(decoded == Ok(taken), "other blocks came back");
    check_keys_only(blocks, &mut dictionary, &parts[..parts.len() / 2]);
    (recoded, part.unwrap_or_default())
}

/// Codes only the keys of `blocks`, with those of `dictionary` that are in `parts`. Gives the bytes.
pub fn check_keys_only(blocks: &[Bytes], dictionary: &mut Dictionary, parts: &[Arc<Part>]) -> Vec<u8> {
    let (mut recoder, mut recoded) = (Recoder::new(Effort::KeysOnly), Vec::new());
    dictionary.use_only(parts).unwrap();
    let taken = Vec::from_iter(blocks.iter().filter(|block| recoder.add(block).unwrap()).map(|it| it.to_vec()));
    let needs_dictionary = recoder.finish(dictionary, &mut recoded).unwrap();
    let decoded = decode(&recoded, if needs_dictionary { parts } else { &[] }, taken.len());
    assert!(decoded == Ok(taken), "other blocks came back");
    recoded
}

pub fn decode(recoded: &[u8], parts: &[Arc<Part>], count: usize) -> Result<Vec<Vec<u8>>, Malformed> {
    let mut decoder = Decoder::new(&mut Lists::new(recoded, MOST_NUMBERS, MOST_BYTES), parts)?;
    let mut blocks = vec![Vec::new(); count];
    blocks.iter_mut().try_for_each(|block| decoder.next_block(block).map(drop)).map(|()| blocks)
}

/// Gives the size of their list.
pub fn check_numbers(numbers: &[i64]) -> usize {
    let mut bytes = Vec::new();
    put_numbers(numbers, &mut bytes);
    assert!(Lists::new(&bytes, numbers.len(), 0).take_numbers().as_deref() == Ok(numbers), "other numbers came back");
    assert!(bytes.len() <= size_of_val(numbers) + numbers.len() / 512 + 8);
    bytes.len()
}
