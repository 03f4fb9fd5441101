#pragma once

#include "base/recently_used.h"
#include "volumes/gather.h"
#include "volumes/stripe_map.h"

namespace corrow::cluster {

class Reader : public ObjectReader {
 public:
  Reader(Context context, Holder& holder) : state_{context, holder} {}

  void read(const Address& address, std::span<char> out) override { read_together({&address, 1}, out); }
  void read_together(std::span<const Address> ranges, std::span<char> out) override;
  std::unique_ptr<ByteSource> session() override;
  void read_many(std::span<const Address> addresses, std::span<const std::span<char>> out,
                 const ReadManner& manner) override;
  std::vector<bool> are_written_off(std::span<const Address> records) override;
  bool is_written_off(ObjectId pack) override;
  std::vector<Holders> holders(std::span<const uint64_t> volumes) override {
    return state_.context.map.holders(volumes);
  }

  // Fills all that are within reach, following their volumes if those have moved. False if some are not.
  bool gather(std::span<Want> wants, const ReadManner& manner = {});

 private:
  // Returns the first want, if any, that names nothing committed.
  const Want* find_volumes(std::span<Want> wants);
  // Throws kInput, or kRetry if a recovery may yet find them.
  void require_volumes(std::span<Want> wants);
  std::shared_ptr<const StripeMap> map_of(const Volume& recoded);
  // Null unless the volume is recoded, and has lost some stripes but not its map.
  std::shared_ptr<const StripeMap> map_with_losses(uint64_t id);
  // Turns those in recoded volumes into wants of their stripes. Returns the ones that it cut into pieces.
  std::vector<Want> follow_recodings(std::vector<Want>& wants);

  static constexpr size_t kMapBytes = 256 << 20;

  ReadState state_;
  std::mutex maps_mutex_;
  RecentlyUsed<Address, std::shared_ptr<const StripeMap>> maps_{kMapBytes};
};

}  // namespace corrow::cluster
