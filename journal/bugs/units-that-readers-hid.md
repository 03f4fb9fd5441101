# Each reader chose which metadata the alarm for units saw

**Found by** the list for 0.9.0, B54 to B57, and its cases without a test.

**How it showed.** 511 keV loaded as 511 MeV from Polars' and Spark's Parquet, Astropy's HDF5 and PyTables' dicts, from a ROOT file with a text beside its tree, and from an open h5py group.

**Cause.** The alarm was right, but each reader handed it a part: the stored Arrow schema and not the footer, nothing of a library's schema, scalar texts only, and a pickle as raw bytes, in which `cm` is `Vcm`.

**Fix.** `sources/metadata.py` takes every key and value of every format. It decodes JSON, and lists a pickle's texts with `pickletools`, which runs nothing. Of a library's schema it drops only names and types. Awkward's parameters, a Series' `attrs`, a quantity's `unit` and HDF5 groups of notes had the same gap. A remark in MeV now also refuses a step in keV, and a unit on `raw_offset` is refused.

**Cost.** More sound files need `--standard-units`. A TTree's `UserInfo` is still not read: uproot can't write one, so nothing here could test it.

**Test.** `tests/client/test_all_metadata.py`.
