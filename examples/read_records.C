// Reads what `corrow fetch -o raw.root` wrote: root -l -b -q 'examples/read_records.C("raw.root")'
void read_records(const char* path) {
  TFile file(path);
  TTreeReader reader("records", &file);
  TTreeReaderValue<UInt_t> run(reader, "run");
  TTreeReaderValue<ULong64_t> event(reader, "event");
  TTreeReaderValue<Long64_t> time(reader, "time");
  TTreeReaderArray<UChar_t> raw(reader, "raw");
  while (reader.Next()) {
    std::cout << "run " << *run << ", event " << *event << " at " << *time << " ns: " << raw.GetSize() << " bytes\n";
  }
}
