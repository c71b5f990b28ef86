# Draws who was reached by which way, for each block of a run:
#   jq -rf bench/world/picture.jq summary.json >docs/reach.svg
def ways: ["from a relay", "1 neighbour", "2 neighbours", "3 or more, or one way", "not reached"];
def colours: ["#1b4f8a", "#3f88c5", "#86bbe3", "#c9e0f2", "#d1495b"];
def counts: .reached_by_hops as $hops
  | [$hops[0], $hops[1], $hops[2], ($hops[3:] | add) + .reached_without_chain, .unreached_clients]
  | map(. // 0);
def text($x; $y; $words): "<text x='\($x)' y='\($y)'>\($words)</text>";
def box($x; $y; $width; $way):
  "<rect x='\($x)' y='\($y)' width='\($width)' height='16' fill='\(colours[$way])'/>";

(.blocks | length * 22 + 44) as $height
| "<svg xmlns='http://www.w3.org/2000/svg' width='760' height='\($height)' font-family='sans-serif' font-size='13'>",
  "<rect width='100%' height='100%' fill='white'/>",
  (range(5) as $way | [70, 185, 300, 420, 600][$way] as $x
    | box($x; 8; 16; $way), text($x + 21; 21; ways[$way])),
  (.blocks[] | (.index * 22 + 38) as $y | counts as $counts | (540 / ($counts | add)) as $scale
    | text(8; $y + 13; "block \(.index)"),
      (range(5) as $way
        | box(70 + ($counts[:$way] | add // 0) * $scale | round; $y; $counts[$way] * $scale | ceil; $way)),
      text(620; $y + 13; "\(.reach_percent)% in \(.time_to_all_ms / 100 | round / 10) s")),
  "</svg>"
