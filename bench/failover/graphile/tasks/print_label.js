module.exports = async ({ id }, { query }) => {
  await query("INSERT INTO shop.label (shipment_id) VALUES ($1)", [id]);
};
