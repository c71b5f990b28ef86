# One run: the lab's count, and then the least and the most that any relay says.
def span(f): map(f) | "\(min)..\(max)";
def worst(f): map(f | (.relay - .lab) / .lab * 100 | fabs | round) | max;
.overview
| "\($case): incidents \(.incidents), groundless \(.groundless_incidents | length)"
  + (.outages | map(
      "; nodes \(.nodes): \(.by_relay | span(.nodes))"
      + "; mining \(.mining_percent)%: \(.by_relay | span(.mining_percent))"
      + (.by_relay | "; networks hit \(span(.networks_hit_percent))%"
        + "; appeared \(span(.appeared_after_ms)) ms, ended \(span(.ended_after_ms)) ms")) | join(""))
  + (.blocks | "; blocks that agree \(map(select(.agrees)) | length) of \(length)"
    + ", p50 off by \(worst(.p50_ms))%, p99 by \(worst(.p99_ms))%")
