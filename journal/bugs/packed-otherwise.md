# A better packer would have refused old checkpoints

**Symptom.** None yet. It was found by reading.

**Cause.** After an upgrade, a table is checked if its key or its value has serde code of its own, as billing's contracts do. The other, plain column was checked by packing it again and comparing the bytes.
The format allows many packings of the same cells. So the first release whose packer chose differently would have said that the type had changed, and refused the checkpoint.

**Fix.** A column that was plain when it was saved, and is plain now, is only decoded.

**Test.** `a_plain_type_has_not_changed_though_another_release_packed_its_cells_otherwise` failed first.

**Left.** If a job gives a plain type serde code of its own in the very upgrade that changes the packer, bytes are still compared. Two upgrades get round that.
